//! What the `lanternfold` command is made of, for it and for the programs that test it: setting a library up and running
//! its nodes ([`deploy`]), a node's metrics ([`monitor`]) and its port for pages ([`front`]), the page's files ([`site`]),
//! the details of an upload ([`details`]), and the reading room's local API ([`room`]).

#![warn(missing_docs)]

pub mod deploy;
pub mod details;
pub mod front;
pub mod monitor;
pub mod room;
pub mod site;

/// This program's release and commit, such as `0.1.0 (0123456789ab)`.
pub const BUILD: &str = env!("LANTERNFOLD_BUILD");
