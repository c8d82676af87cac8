//! Just enough netlink to change a network without `ip` or `nft` installed.

use std::io;
use std::os::fd::OwnedFd;

use rustix::io::Errno;
use rustix::net::{self, AddressFamily, Protocol, RecvFlags, SendFlags, SocketFlags, SocketType};

const HEADER_BYTES: usize = 16;
const REQUEST: u16 = 0x1;
const CREATE: u16 = 0x400;
const NESTED: u16 = 0x8000;

pub struct Socket(OwnedFd);

pub struct Message {
    kind: u16,
    flags: u16,
    body: Vec<u8>,
}

impl Message {
    pub fn plain(kind: u16, body: Vec<u8>) -> Self {
        Self { kind, flags: REQUEST, body }
    }

    pub fn creating(kind: u16, body: Vec<u8>) -> Self {
        Self { kind, flags: REQUEST | CREATE, body }
    }

    fn encode(&self) -> Vec<u8> {
        let length = (HEADER_BYTES + self.body.len()) as u32;
        [&length.to_ne_bytes()[..], &self.kind.to_ne_bytes(), &self.flags.to_ne_bytes(), &[0; 8], &self.body].concat()
    }
}

impl Socket {
    /// No protocol means routing.
    pub fn open(protocol: Option<Protocol>) -> io::Result<Self> {
        Ok(Self(net::socket_with(AddressFamily::NETLINK, SocketType::RAW, SocketFlags::CLOEXEC, protocol)?))
    }

    /// The kernel acts during the send, and replies only to complain.
    pub fn send(&self, messages: &[Message]) -> io::Result<()> {
        net::send(&self.0, &messages.iter().flat_map(Message::encode).collect::<Vec<_>>(), SendFlags::empty())?;
        let mut reply = [0; HEADER_BYTES + 4];
        match net::recv(&self.0, &mut reply, RecvFlags::DONTWAIT) {
            Err(Errno::AGAIN) => Ok(()),
            Err(error) => Err(error.into()),
            Ok(_) => {
                let [.., a, b, c, d] = reply;
                Err(io::Error::from_raw_os_error(-i32::from_ne_bytes([a, b, c, d])))
            }
        }
    }
}

pub fn bytes(kind: u16, value: &[u8]) -> Vec<u8> {
    let length = 4 + value.len();
    let mut attribute = [&(length as u16).to_ne_bytes(), &kind.to_ne_bytes(), value].concat();
    attribute.resize(length.next_multiple_of(4), 0);
    attribute
}

pub fn number(kind: u16, value: u32) -> Vec<u8> {
    bytes(kind, &value.to_be_bytes())
}

pub fn text(kind: u16, value: &str) -> Vec<u8> {
    bytes(kind, &[value.as_bytes(), b"\0"].concat())
}

pub fn nested(kind: u16, attributes: &[Vec<u8>]) -> Vec<u8> {
    bytes(kind | NESTED, &attributes.concat())
}
