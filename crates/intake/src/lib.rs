//! What is read out of a document when it comes in: the text of a [pdf], its [details], and its words, which the
//! [indexer] keeps searchable. All of it runs on a writer's or the tenant's machine, and none on a node.

#![warn(missing_docs)]

pub mod details;
pub mod indexer;
pub mod pdf;
pub mod records;
