//! Where the parts meet real files, sockets and processes: a node's [settings], a library's [genesis], running one
//! [node], and a whole library on one machine ([local]).

pub mod generated;
pub mod genesis;
pub mod local;
pub mod node;
pub mod settings;
