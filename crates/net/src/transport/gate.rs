//! Who is let in at the called end of a connection. For a node of the roster, that is for its [`AccessControl`] to say.

use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::trust::{Credential, PublicKey, Signed};
use lanternfold_protocol::{AccessControl, Caller, Priority, Refusal, Reservation};

/// Decides about each caller that has proved a key.
pub trait Gate: Send + Sync + 'static {
    /// One who was let in.
    type Caller: Admitted;

    /// Lets the holder of `key` in, or says why not.
    fn admit(self: &Arc<Self>, key: PublicKey, credential: Option<Signed<Credential>>)
    -> Result<Self::Caller, Refusal>;

    /// Somebody was turned away before it came to that.
    fn note_not_admitted(&self, _refusal: &Refusal) {}
}

/// A caller that was let in. [`Caller`]'s methods of the same names say more.
pub trait Admitted: Send + Sync + 'static {
    /// The longest request that it may send.
    fn request_limit(&self) -> usize;

    /// Waits if it is over its rate.
    fn pay_for_message(&self, _length: usize) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// Sets memory aside for a request, if its memory is counted.
    fn reserve(&self, _request_bytes: usize) -> Result<Option<Reservation>, Refusal> {
        Ok(None)
    }

    /// That of the reply to an encoded request. Unless this says otherwise, replies leave as they are made.
    fn priority_of(&self, _request: &Bytes) -> Priority {
        Priority::Usual
    }

    /// Carries out one encoded request.
    fn call(&self, request: Bytes) -> impl Future<Output = Result<Bytes, Refusal>> + Send;
}

impl Gate for AccessControl {
    type Caller = Caller;

    fn admit(self: &Arc<Self>, key: PublicKey, credential: Option<Signed<Credential>>) -> Result<Caller, Refusal> {
        AccessControl::admit(self, key, credential)
    }

    fn note_not_admitted(&self, refusal: &Refusal) {
        AccessControl::note_not_admitted(self, refusal);
    }
}

impl Admitted for Caller {
    fn request_limit(&self) -> usize {
        Caller::request_limit(self)
    }

    fn pay_for_message(&self, length: usize) -> impl Future<Output = ()> + Send {
        Caller::pay_for_message(self, length)
    }

    fn reserve(&self, request_bytes: usize) -> Result<Option<Reservation>, Refusal> {
        Caller::reserve(self, request_bytes).map(Some)
    }

    fn priority_of(&self, request: &Bytes) -> Priority {
        Priority::of(request)
    }

    fn call(&self, request: Bytes) -> impl Future<Output = Result<Bytes, Refusal>> + Send {
        Caller::call(self, request)
    }
}
