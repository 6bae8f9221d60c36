//! Writes many sockets' live updates and handshakes back to back.
//!
//! A lone packet wakes the network's whole path, in this machine and under it. On small virtual machines it costs four times
//! what one of a burst does, and more than making the update did. So each update is sealed at its turn and parked
//! with its socket, and all that are parked are written together.
//!
//! Parked bytes count as written, as if the kernel had them. A socket has at most one parked write, and any later write or
//! shutdown sends that first. So bytes keep their order, and a client that does not read still blocks its stream.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// A longer write is not parked. Its bytes cost more than its packet.
const MAX_PARKED_BYTES: usize = 16 << 10;
/// A batch of this many is written at once. It keeps a thread for 5 to 20 ms.
const MAX_SOCKETS: usize = 1024;

/// The sockets that have a parked write.
#[derive(Default)]
pub struct WriteBatch {
    sockets: Mutex<Vec<Arc<Mutex<Inner>>>>,
    /// Whether a task is waiting to write them.
    has_timer: AtomicBool,
}

/// A TCP connection whose next write can be left to a [`WriteBatch`].
pub struct BatchedTcp {
    inner: Arc<Mutex<Inner>>,
    /// Where the next write is parked, and for how long at most.
    batch: Option<(Weak<WriteBatch>, Duration)>,
}

struct Inner {
    tcp: TcpStream,
    parked: Vec<u8>,
    /// Whether the parked bytes wait for their batch. Any that are left after that are the task's to send.
    is_waiting: bool,
    /// It stays between writes, since cloning it is a cache miss.
    task: Waker,
}

impl WriteBatch {
    fn add(self: Arc<Self>, socket: Arc<Mutex<Inner>>, delay: Duration) {
        let mut sockets = self.sockets.lock();
        sockets.push(socket);
        if sockets.len() >= MAX_SOCKETS {
            let full = std::mem::take(&mut *sockets);
            tokio::spawn(async move { write_all(full) });
        } else if sockets.len() == 1 && !self.has_timer.swap(true, SeqCst) {
            drop(sockets);
            tokio::spawn(async move {
                tokio::time::sleep(delay).await;
                self.has_timer.store(false, SeqCst);
                self.write_all();
            });
        }
    }

    pub fn write_all(&self) {
        let due = std::mem::take(&mut *self.sockets.lock());
        write_all(due);
    }
}

fn write_all(sockets: Vec<Arc<Mutex<Inner>>>) {
    for socket in sockets {
        let mut socket = socket.lock();
        if !std::mem::take(&mut socket.is_waiting) {
            continue;
        }
        // The task meets any error itself.
        let written = send(&socket.tcp, &socket.parked).unwrap_or(0);
        socket.advance(written);
        if !socket.parked.is_empty() {
            socket.task.wake_by_ref();
        }
    }
}

/// Writes without asking the runtime whether the socket has room. It nearly always has, and asking is a cache miss.
fn send(tcp: &TcpStream, data: &[u8]) -> io::Result<usize> {
    socket2::SockRef::from(tcp).send(data)
}

impl Inner {
    fn advance(&mut self, written: usize) {
        if written == self.parked.len() {
            self.parked = Vec::new();
        } else {
            self.parked.drain(..written);
        }
    }

    /// Sends what is parked, without waiting for its batch.
    fn poll_unpark(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.is_waiting = false;
        while !self.parked.is_empty() {
            match ready!(Pin::new(&mut self.tcp).poll_write(cx, &self.parked))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                written => self.advance(written),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl BatchedTcp {
    pub fn new(tcp: TcpStream) -> Self {
        let inner = Inner { tcp, parked: Vec::new(), is_waiting: false, task: Waker::noop().clone() };
        Self { inner: Arc::new(inner.into()), batch: None }
    }

    /// Has the next write go with a batch, after at most that delay. The task must go on reading, which sends whatever the batch
    /// finds no room for.
    pub fn batch_next_write(&mut self, batch: Option<(&Arc<WriteBatch>, Duration)>) {
        self.batch = batch.map(|(batch, delay)| (Arc::downgrade(batch), delay));
    }

    pub fn prefetch(&self) {
        bucketsync_store::prefetch(&*self.inner);
    }

    pub fn inspect<T>(&self, look: impl FnOnce(&TcpStream) -> T) -> T {
        look(&self.inner.lock().tcp)
    }
}

impl AsyncRead for BatchedTcp {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let mut inner = self.inner.lock();
        if !inner.is_waiting {
            let _ = inner.poll_unpark(cx)?;
        }
        Pin::new(&mut inner.tcp).poll_read(cx, out)
    }
}

impl AsyncWrite for BatchedTcp {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { inner: shared, batch } = self.get_mut();
        let mut inner = shared.lock();
        ready!(inner.poll_unpark(cx))?;
        let len = pieces.iter().map(|piece| piece.len()).sum();
        let batch = batch
            .take()
            .filter(|_| len <= MAX_PARKED_BYTES)
            .and_then(|(batch, delay)| Some((batch.upgrade()?, delay)));
        let Some((batch, delay)) = batch else {
            return match pieces {
                [data] => match send(&inner.tcp, data) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {
                        Pin::new(&mut inner.tcp).poll_write(cx, data)
                    }
                    outcome => Poll::Ready(outcome),
                },
                _ => Pin::new(&mut inner.tcp).poll_write_vectored(cx, pieces),
            };
        };
        inner.parked.reserve_exact(len);
        pieces.iter().for_each(|piece| inner.parked.extend_from_slice(piece));
        inner.is_waiting = true;
        inner.task.clone_from(cx.waker());
        drop(inner);
        batch.add(shared.clone(), delay);
        Poll::Ready(Ok(len))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// Parked bytes stay parked.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut inner = self.inner.lock();
        ready!(inner.poll_unpark(cx))?;
        Pin::new(&mut inner.tcp).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    const NEVER: Duration = Duration::from_secs(3600);

    async fn pair() -> (BatchedTcp, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (server, _) = listener.accept().await.unwrap();
        server.writable().await.unwrap();
        (BatchedTcp::new(server), client)
    }

    #[tokio::test]
    async fn a_parked_write_goes_when_its_batch_is_due_or_full_and_before_any_later_bytes() {
        let ((mut server, mut client), batch) = (pair().await, Arc::default());
        let park = async |server: &mut BatchedTcp, batch, delay, byte| {
            server.batch_next_write(Some((batch, delay)));
            server.write_u8(byte).await.unwrap();
        };
        park(&mut server, &batch, Duration::from_millis(1), 1).await;
        assert_eq!(server.inner.lock().parked, [1]);
        assert_eq!(client.read_u8().await.unwrap(), 1);

        for _ in 0..MAX_SOCKETS {
            park(&mut server, &batch, NEVER, 2).await;
        }
        client.read_exact(&mut [0; MAX_SOCKETS]).await.unwrap();

        park(&mut server, &batch, NEVER, 3).await;
        server.write_u8(4).await.unwrap();
        park(&mut server, &batch, NEVER, 5).await;
        server.shutdown().await.unwrap();
        let mut rest = Vec::new();
        client.read_to_end(&mut rest).await.unwrap();
        assert_eq!(rest, [3, 4, 5]);
    }

    #[tokio::test]
    async fn a_full_socket_blocks_its_writer_and_a_task_that_only_reads_sends_the_rest() {
        let ((mut server, mut client), batch) = (pair().await, Arc::<WriteBatch>::default());
        server.inspect(|tcp| socket2::SockRef::from(tcp).set_send_buffer_size(8 << 10)).unwrap();
        let mut sent = Vec::new();
        while server.inner.lock().parked.is_empty() {
            let data: Vec<u8> = (0..10_000).map(|_| rand::random()).collect();
            server.batch_next_write(Some((&batch, NEVER)));
            server.write_all(&data).await.unwrap();
            sent.extend(data);
            batch.write_all();
            tokio::task::yield_now().await;
        }
        server.batch_next_write(Some((&batch, NEVER)));
        sent.extend(server.write_u8(7).now_or_never().map(|_| 7));
        assert!(server.inner.lock().parked.len() <= 10_000);

        let _reader = tokio::spawn(async move { server.read_u8().await });
        batch.write_all();
        let mut received = vec![0; sent.len()];
        client.read_exact(&mut received).await.unwrap();
        assert!(received == sent);
    }
}
