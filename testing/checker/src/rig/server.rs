//! The faults of each kind of source.

use anyhow::Result;
use bucketsync_testkit::{MongoDb, MongoDbBackup, MySql, Postgres, Source, wait_for};

use super::Fault;

/// A database server that a rig can start and strike.
#[allow(async_fn_in_trait)] // A rig stays in one task.
pub trait Server: Source + Sized {
    /// An earlier state of its data.
    type Past;

    async fn launch() -> Result<Self>;

    /// Keeps what this fault will go back to, if it goes back.
    async fn prepare(&mut self, fault: Fault) -> Result<Option<Self::Past>>;

    /// Crashes the server, and goes on from that state at the same address.
    async fn go_back(&mut self, past: Self::Past) -> Result<()>;

    async fn kill(&mut self) -> Result<()>;

    async fn set_frozen(&mut self, is_frozen: bool) -> Result<()>;

    /// Takes away the changes that the service has yet to read.
    async fn lose_position(&mut self) -> Result<()>;

    async fn start_again(&mut self) -> Result<()>;

    /// For a failover that [`prepare`](Self::prepare) has kept nothing for.
    async fn elect(&mut self) -> Result<()> {
        self.start_again().await
    }

    /// A crash or a freeze lasts until [`end`](Self::end).
    async fn strike(&mut self, fault: Fault, past: Option<Self::Past>) -> Result<()> {
        match (fault, past) {
            (_, Some(past)) => self.go_back(past).await,
            (Fault::CrashSource, _) => self.kill().await,
            (Fault::FreezeSource, _) => self.set_frozen(true).await,
            (Fault::LosePosition, _) => self.lose_position().await,
            (Fault::FailOverSource, _) => self.elect().await,
            _ => self.start_again().await,
        }
    }

    async fn end(&mut self, fault: Fault) -> Result<()> {
        if fault == Fault::FreezeSource { self.set_frozen(false).await } else { self.start_again().await }
    }
}

/// Drops the slot as soon as its reader has been ended. The reader may be back first, so this is tried until it works.
const DROP_SLOT: &str = "SELECT pg_terminate_backend(active_pid, 1000) FROM pg_replication_slots WHERE slot_type = 'logical';
    SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_type = 'logical' AND NOT temporary";

pub(super) async fn drop_slot(postgres: &Postgres) -> Result<()> {
    wait_for("the slot to be free", async || postgres.sql(DROP_SLOT).ok().map(drop)).await
}

impl Server for Postgres {
    type Past = Self;

    async fn launch() -> Result<Self> {
        Self::start()
    }

    async fn prepare(&mut self, fault: Fault) -> Result<Option<Self>> {
        let mut successor = None;
        match fault {
            Fault::FailOverSource => successor.insert(self.standby()?).promote()?,
            Fault::RestoreSource => successor = Some(self.snapshot()?),
            _ => {}
        }
        Ok(successor)
    }

    async fn go_back(&mut self, successor: Self) -> Result<()> {
        self.crash()?;
        let old = std::mem::replace(self, successor);
        self.take_address_of(old)
    }

    async fn kill(&mut self) -> Result<()> {
        self.crash()
    }

    async fn lose_position(&mut self) -> Result<()> {
        drop_slot(self).await
    }

    async fn set_frozen(&mut self, is_frozen: bool) -> Result<()> {
        if is_frozen { self.freeze() } else { self.thaw() }
    }

    async fn start_again(&mut self) -> Result<()> {
        self.restart()
    }
}

impl Server for MongoDb {
    type Past = MongoDbBackup;

    /// The writer waits for its own transaction to end, if that has lost its connection.
    async fn launch() -> Result<Self> {
        Self::builder().members(3).parameter("transactionLifetimeLimitSeconds", 20).start().await
    }

    async fn prepare(&mut self, fault: Fault) -> Result<Option<MongoDbBackup>> {
        if fault == Fault::RestoreSource { self.back_up().await.map(Some) } else { Ok(None) }
    }

    async fn go_back(&mut self, backup: MongoDbBackup) -> Result<()> {
        self.restore(&backup).await
    }

    async fn kill(&mut self) -> Result<()> {
        self.crash()
    }

    async fn lose_position(&mut self) -> Result<()> {
        self.lose_log().await
    }

    async fn set_frozen(&mut self, is_frozen: bool) -> Result<()> {
        if is_frozen {
            self.freeze()
        } else {
            self.thaw()
        }
        Ok(())
    }

    async fn start_again(&mut self) -> Result<()> {
        self.thaw();
        self.restart().await
    }

    async fn elect(&mut self) -> Result<()> {
        self.fail_over().await
    }
}

impl Server for MySql {
    type Past = Self;

    async fn launch() -> Result<Self> {
        let server = Self::start()?;
        server.add_record_table()?;
        Ok(server)
    }

    async fn prepare(&mut self, fault: Fault) -> Result<Option<Self>> {
        let mut successor = None;
        match fault {
            Fault::FailOverSource => {
                let replica = successor.insert(self.replica()?);
                replica.catch_up_with(self)?;
                replica.promote()?;
            }
            Fault::RestoreSource => successor = Some(self.snapshot()?),
            _ => {}
        }
        Ok(successor)
    }

    async fn go_back(&mut self, successor: Self) -> Result<()> {
        self.crash()?;
        let old = std::mem::replace(self, successor);
        self.take_address_of(old)
    }

    async fn kill(&mut self) -> Result<()> {
        self.crash()
    }

    async fn lose_position(&mut self) -> Result<()> {
        // The service is kept out until a transaction that it has not read is gone.
        self.sql("ALTER USER sync ACCOUNT LOCK")?;
        self.end_sessions_of("sync")?;
        self.sql("CREATE TABLE unread (id int); DROP TABLE unread")?;
        self.lose_log()?;
        self.sql("ALTER USER sync ACCOUNT UNLOCK").map(drop)
    }

    async fn set_frozen(&mut self, is_frozen: bool) -> Result<()> {
        if is_frozen { self.freeze() } else { self.thaw() }
    }

    async fn start_again(&mut self) -> Result<()> {
        self.restart()
    }
}
