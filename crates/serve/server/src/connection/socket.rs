//! A client's connection, with or without TLS.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::either::Either;

use crate::connection::tls::TlsStream;
use crate::connection::write_batch::BatchedTcp;

/// TLS state is over a kilobyte, which plain connections should not pay for.
pub type Socket = Either<BatchedTcp, Box<TlsStream<BatchedTcp>>>;

/// How long a connection that is being closed gets, to take our last bytes and to hang up.
pub const LINGER: Duration = Duration::from_secs(2);

/// For a TCP handshake with a nearby proxy.
#[cfg(target_os = "linux")]
const HANDSHAKE: Duration = Duration::from_millis(20);

/// Sets what accepted sockets inherit, which saves system calls on each.
pub fn tune(listener: &TcpListener, has_tls: bool) -> io::Result<()> {
    let socket = socket2::SockRef::from(listener);
    socket.set_tcp_nodelay(true)?;
    // Left alone, the kernel queues megabytes for each reader that has stopped. Bytes in flight do not count
    // against this mark, so a fast link stays full.
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(128 << 10)?;
    // A connection that overflows the backlog waits a second for its retry. The kernel caps this figure.
    socket.listen(65_535)?;
    // Our half of the handshake then acknowledges the client's hello, which saves a packet. A plain request may come in two
    // writes, the second of which would wait for the acknowledgement. `listen` resets this option.
    if has_tls {
        #[cfg(target_os = "linux")]
        socket.set_tcp_quickack(false)?;
    }
    Ok(())
}

/// Closes the port, and returns the connections that the kernel had already accepted. Closing would reset them,
/// and a proxy does not try a request elsewhere once it has sent it.
pub async fn close_listener(listener: TcpListener) -> Vec<(TcpStream, SocketAddr)> {
    // Otherwise a connection can arrive between the last accept and the close. One that is ignored tries again in a
    // second, and is then refused.
    #[cfg(target_os = "linux")]
    if ignore_new_connections(&listener).is_ok() {
        tokio::time::sleep(HANDSHAKE).await;
    }
    let Ok(listener) = listener.into_std() else { return Vec::new() };
    let waiting: Vec<_> = std::iter::from_fn(|| listener.accept().ok()).collect();
    drop(listener);
    let adopt = |(tcp, address): (std::net::TcpStream, _)| {
        tcp.set_nonblocking(true).ok()?;
        Some((TcpStream::from_std(tcp).ok()?, address))
    };
    waiting.into_iter().filter_map(adopt).collect()
}

/// Has the kernel drop each SYN. Handshakes that have begun still finish.
#[cfg(target_os = "linux")]
fn ignore_new_connections(listener: &TcpListener) -> io::Result<()> {
    use socket2::SockFilter;

    // Classic BPF, which on a TCP socket reads from the start of the TCP header.
    const LOAD_BYTE: u16 = 0x30;
    const JUMP_IF_SET: u16 = 0x45;
    const KEEP_BYTES: u16 = 0x06;
    const FLAGS_OFFSET: u32 = 13;
    const SYN: u32 = 0x02;
    socket2::SockRef::from(listener).attach_filter(&[
        SockFilter::new(LOAD_BYTE, 0, 0, FLAGS_OFFSET),
        SockFilter::new(JUMP_IF_SET, 0, 1, SYN),
        SockFilter::new(KEEP_BYTES, 0, 0, 0),
        SockFilter::new(KEEP_BYTES, 0, 0, u32::MAX),
    ])
}

/// What the kernel has measured, up to the nearest proxy. Zero if that is not known.
pub fn round_trip(socket: &mut Socket) -> Duration {
    Duration::from_micros(tcp(socket).inspect(round_trip_micros).into())
}

/// The connection under any TLS.
pub fn tcp(socket: &mut Socket) -> &mut BatchedTcp {
    match socket {
        Either::Left(tcp) => tcp,
        Either::Right(tls) => tls.socket(),
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "none of our libraries wraps TCP_INFO")]
fn round_trip_micros(tcp: &TcpStream) -> u32 {
    use std::os::fd::AsRawFd;

    let mut len = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct is all integers, and the kernel writes at most `len` bytes of it. On an error it stays zero.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(
            tcp.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut len,
        );
        info.tcpi_rtt
    }
}

#[cfg(not(target_os = "linux"))]
fn round_trip_micros(_: &TcpStream) -> u32 {
    0
}

/// Whether the client has closed its side, even behind bytes that are not read yet.
pub fn has_hung_up(tcp: &TcpStream) -> bool {
    let ready = futures::FutureExt::now_or_never(tcp.ready(tokio::io::Interest::READABLE));
    ready.is_some_and(|ready| ready.map_or(true, |ready| ready.is_read_closed()))
}

/// Resolves when the client hangs up. Whatever it sends meanwhile is dropped.
pub async fn hang_up(socket: &mut Socket) {
    while socket.read(&mut [0; 256]).await.is_ok_and(|count| count > 0) {}
}

/// Closing a socket with unread input resets it, and the peer may lose what was last sent. So this says that
/// no more will come, and reads until the peer agrees.
pub async fn close(socket: &mut Socket) {
    let goodbye = async {
        if socket.shutdown().await.is_ok() {
            hang_up(socket).await;
        }
    };
    let _ = tokio::time::timeout(LINGER, goodbye).await;
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// Closes a port that four threads are connecting to, and counts the connections that were made but not returned.
    async fn connections_lost() -> usize {
        // On an address of its own, or a caller's retry could reach another test that has taken the port since.
        let own = std::net::Ipv4Addr::new(127, rand::random(), rand::random(), rand::random_range(2..255));
        let listener = TcpListener::bind((own, 0)).await.unwrap();
        tune(&listener, false).unwrap();
        let address = listener.local_addr().unwrap();
        let connect = move || std::net::TcpStream::connect_timeout(&address, Duration::from_secs(30));
        let paced = move |_| {
            std::thread::sleep(Duration::from_micros(50));
            connect().ok()
        };
        let callers = [(); 4].map(|()| tokio::task::spawn_blocking(move || (0..50).map_while(paced).count()));
        listener.accept().await.unwrap();
        let accepted = 1 + close_listener(listener).await.len();
        let made: usize = futures::future::try_join_all(callers).await.unwrap().into_iter().sum();
        made - accepted
    }

    #[tokio::test]
    async fn closing_a_busy_port_resets_no_connection() {
        let mut lost = 0;
        for _ in 0..3 {
            lost += futures::future::join_all((0..20).map(|_| tokio::spawn(connections_lost())))
                .await
                .into_iter()
                .map(Result::unwrap)
                .sum::<usize>();
        }
        assert_eq!(lost, 0);
    }
}
