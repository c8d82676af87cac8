//! A program of its own, because the choice holds for a whole process.

use lanternfold_net::transport::{bind, choose_congestion_control};
use socket2::SockRef;
use tokio::net::TcpStream;

/// Every Linux lets every user choose Reno, and none has it as its own choice.
#[tokio::test]
async fn accepted_connections_have_the_chosen_congestion_control() {
    choose_congestion_control(Some("reno"));
    let listener = bind(([127, 0, 0, 1], 0).into()).unwrap();
    let _caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (accepted, _) = listener.accept().await.unwrap();
    assert!(SockRef::from(&accepted).tcp_congestion().unwrap().starts_with(b"reno"));
}
