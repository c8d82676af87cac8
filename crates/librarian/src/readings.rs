//! Reading the register for servers that have started all at once, and cannot tell whether their disks are old copies.

use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::SnapshotId;

use crate::Librarian;

impl Librarian {
    /// A register that is behind what we have signed is an old copy, and shows no more than an empty one.
    pub(crate) async fn reading(&self) -> Result<Option<SnapshotId>, Refusal> {
        // Before the reading: whatever we have signed was in the register by then.
        let signed = self.status.lock().head;
        let signed = signed.filter(|head| self.membership.members().verify(head).is_ok()).map(|head| head.id);
        let is_sound = |held: &SnapshotId| signed.is_none_or(|signed| *held == signed || held.number > signed.number);
        let register = self.register.clone();
        let read = async move { register.read().await.map_err(|error| Refusal::Unavailable(error.to_string())) };
        Ok(self.readings.fresh(read).await?.filter(is_sound))
    }
}
