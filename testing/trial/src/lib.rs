//! The parts of a trial, from which tests also compose runs whose faults no trace can express.

pub mod arguments;
pub mod clock;
pub mod cluster;
pub mod cpu;
pub mod devices;
pub mod faults;
pub mod followers;
pub mod lines;
pub mod load;
pub mod message;
pub mod network;
pub mod privacy;
pub mod report;
pub mod run;
pub mod searches;
pub mod trace;
pub mod web;
pub mod workload;
