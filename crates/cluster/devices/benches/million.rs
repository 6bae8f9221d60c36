//! Times a list of a million devices: `cargo bench -p bucketsync-devices`.

use std::hash::{BuildHasher, RandomState};
use std::time::Instant;

use bucketsync_devices::{Device, DeviceList, Limits, Query, SentCheckpoint};
use bucketsync_model::OpId;

const DEVICES: u64 = 1_000_000;

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (started, outcome) = (Instant::now(), work());
    println!("{what}: {:.3} s", started.elapsed().as_secs_f64());
    outcome
}

fn main() -> std::io::Result<()> {
    let (dir, random) = (tempfile::tempdir()?, RandomState::new());
    let id =
        |kind, n: u64| format!("{:016x}-{:016x}-00", random.hash_one((kind, n)), random.hash_one((n, kind)));
    let device = |n: u64| {
        let unix_ms = 1_800_000_000_000 + random.hash_one(n) % 86_400_000;
        Device {
            user_id: id("user", n * 4 / 5),
            client_id: id("client", n),
            connected_unix_ms: unix_ms,
            last_contact_unix_ms: unix_ms + n % 3_600_000,
            ended: Some("client_left".into()),
            last_checkpoint: Some(SentCheckpoint { unix_ms, id: OpId(unix_ms * 25), is_empty: false }),
            sdk: format!(
                "powersync-kotlin/1.{}.0 powersync-core/0.4.{} Android/{}",
                n % 7,
                n % 5,
                30 + n % 6
            ),
            app_metadata: format!(r#"{{"app":"4.{}.{}","model":"TC{}"}}"#, n % 9, n % 4, 50 + n % 8),
        }
    };
    let list = DeviceList::new(dir.path(), Limits::default())?;
    for start in (0..DEVICES).step_by(100_000) {
        assert!(list.add(&Vec::from_iter((start..start + 100_000).map(device))));
        list.save()?;
    }
    println!("file: {} MB", std::fs::metadata(dir.path().join("list"))?.len() / 1_000_000);
    timed("load", || list.load());
    assert!(list.add(&Vec::from_iter((0..DEVICES).step_by(10).map(device))));
    let user = Query { user_id: Some(id("user", 4242)), limit: 100, ..Query::default() };
    assert!(!timed("find a user, with 100,000 unsaved", || list.find(&user))?.devices.is_empty());
    timed("save 100,000", || list.save())?;
    timed("find a user", || list.find(&user))?;
    let nobody = Query { away_since_unix_ms: Some(1), limit: 100, ..Query::default() };
    assert!(timed("scan all", || list.find(&nobody))?.devices.is_empty());
    Ok(())
}
