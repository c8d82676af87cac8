//! The half of a reader that holds the connections. It never sees a name that is read, a slot or a decoded byte, and
//! never learns whether a retrieval verified. So whatever it does follows from timeouts and refusals alone.
//!
//! [`retrieval`] has the steps of the protocol. A [`route`] is the way that they take, through a relay or straight to
//! the servers. A [`failover`] tries them by one route after another as [`retries`] says, a [`roll_call`] checks
//! word of an outage, and [`relays`] remembers how each relay did. Between retrievals, [`upkeep`] keeps the reader ready
//! for the next.

mod admission;
mod continuity;
mod failover;
mod first_catch_up;
mod following;
mod full_line;
mod half;
mod history;
mod key_holder;
mod keys;
mod librarians;
mod lineage;
mod look_up;
mod marks;
mod mirror;
mod one_axis;
mod pin;
mod proof;
mod proofs;
mod ranges;
mod relays;
mod retries;
mod retrieval;
mod roll_call;
mod room;
mod roster;
mod roster_fetch;
mod route;
mod search_sets;
mod seats;
mod seeking;
mod sending;
mod sightings;
mod spooling;
mod status;
mod transfers;
mod trickle;
mod unheld;
mod unsent;
mod upkeep;
mod uploads;
mod waves;
mod writer;

pub use half::NetworkHalf;
pub use marks::Marks;
pub use seeking::Place;
pub use status::{LibraryStatus, NodeStatus};
pub use uploads::Chunks;
