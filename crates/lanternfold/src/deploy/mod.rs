//! Where the parts meet real files, sockets and processes: a node's [settings], a library's [genesis], running one
//! [node], and a whole test library on one machine ([local]) or on many ([cluster]). A real library is set up
//! by its [tenant] and by each [operator].

pub mod cluster;
pub mod generated;
pub mod genesis;
pub mod local;
pub mod node;
pub mod operator;
pub mod scan;
pub mod settings;
pub mod tenant;
pub mod test_library;

/// What was asked for cannot be done as given. The message says what to do instead.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadInput(pub String);

pub(crate) fn require(holds: bool, why: String) -> Result<(), BadInput> {
    if holds { Ok(()) } else { Err(BadInput(why)) }
}
