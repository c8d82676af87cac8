//! HTTP for callers who show no credential: one small request on each connection, within a few seconds.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use axum::response::Response;
use hyper::Request;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use lanternfold_protocol::timing::STRANGER_LIMIT;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

/// One more displaces the oldest, so those who hold connections open keep nobody out.
const CONNECTIONS: usize = 64;
/// Of a request's head. Its body is never read.
const REQUEST_BYTES: usize = 8192;

/// Answers each request with the `page` for its path, for ever.
pub async fn serve<F>(listener: TcpListener, page: impl Fn(String) -> F + Clone + Send + 'static)
where
    F: Future<Output = Response> + Send,
{
    let mut connections: VecDeque<JoinHandle<_>> = VecDeque::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        connections.retain(|task| !task.is_finished());
        if connections.len() == CONNECTIONS {
            connections.pop_front().inspect(JoinHandle::abort);
        }
        let page = page.clone();
        connections.push_back(tokio::spawn(async move {
            let service = service_fn(move |request: Request<_>| {
                let page = page(request.uri().path().into());
                async { Ok::<_, Infallible>(page.await) }
            });
            let mut http = http1::Builder::new();
            http.keep_alive(false).max_buf_size(REQUEST_BYTES);
            _ = timeout(STRANGER_LIMIT, http.serve_connection(TokioIo::new(stream), service)).await;
        }));
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use axum::response::IntoResponse;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;

    async fn echoing_paths() -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve(listener, |path: String| async move { format!("{path}\n").into_response() }));
        address
    }

    async fn send(address: SocketAddr, bytes: &str) -> TcpStream {
        let mut stream = TcpStream::connect(address).await.unwrap();
        _ = stream.write_all(bytes.as_bytes()).await;
        stream
    }

    /// All that comes before the other end closes the connection.
    async fn reply(mut stream: TcpStream) -> String {
        let mut bytes = Vec::new();
        _ = timeout(12 * STRANGER_LIMIT, stream.read_to_end(&mut bytes)).await.expect("the connection is closed");
        String::from_utf8(bytes).unwrap()
    }

    #[tokio::test]
    async fn requests_that_never_end_keep_nobody_out_and_are_cut_off() {
        let (address, mut slow) = (echoing_paths().await, Vec::new());
        for _ in 0..3 * CONNECTIONS {
            slow.push(send(address, "GET /health HTTP/1.1\r\nSlow: ").await);
        }
        assert!(reply(send(address, "GET /health HTTP/1.1\r\n\r\n").await).await.ends_with("/health\n"));
        for stream in slow {
            assert_eq!(reply(stream).await, "");
        }
    }

    #[tokio::test]
    async fn a_huge_head_or_garbage_is_not_served_and_a_huge_body_is_not_waited_for() {
        let address = echoing_paths().await;
        let huge = format!("GET /health HTTP/1.1\r\nHuge: {}\r\n\r\n", "x".repeat(8 * REQUEST_BYTES));
        assert!(!reply(send(address, &huge).await).await.contains("200 OK"));
        assert!(reply(send(address, "\0\x01\r\n\r\n").await).await.contains("400"));
        let endless = "GET /health HTTP/1.1\r\nContent-Length: 999999999999\r\n\r\n";
        assert!(reply(send(address, endless).await).await.contains("200 OK"));
    }
}
