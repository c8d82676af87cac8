//! Setting up a real library and looking after it: what its [tenant] does, what each [operator] does, and the rules by
//! which [doctor] tells them what is wrong.

#![warn(missing_docs)]

#[macro_use(eprintln)]
extern crate lanternfold_node;

pub mod doctor;
pub mod invited;
pub mod operator;
pub mod restore;
pub mod salvage;
pub mod tenant;
pub mod workers;

/// Too few nodes are up for a command. It is reported as a refused retrieval is.
fn unavailable(why: impl Into<String>) -> lanternfold_client::Error {
    lanternfold_protocol::Refusal::Unavailable(why.into()).into()
}
