//! The network, as every role uses it: [`transport`] carries calls between two nodes, and [`gather`] asks many servers
//! and makes do with those that answer.

#![warn(missing_docs)]

pub mod gather;
pub mod transport;
