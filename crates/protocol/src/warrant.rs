//! A writer's signature on a write, which lets a librarian that never met the writer check a commit.

use serde::{Deserialize, Serialize};

use crate::Refusal;
use crate::catalog::{Change, Receipt, WriteId};
use crate::keyring::CollectionId;
use crate::messages::{Call, IndexChange, Request, Write, WriteIndex};
use crate::trust::encoding::{at_most, encode};
use crate::trust::{Credential, Digest, Profile, PublicKey, Role, Signature, SignedIn, Signers, Statement, Voucher};

/// A request that a librarian applies at most once.
#[derive(Clone, Serialize, Deserialize)]
pub enum AnyWrite {
    /// To one name.
    Document(Box<Write>),
    /// To the index of the text.
    Index(WriteIndex),
}

/// What entitles the librarians to commit a write.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Warrant {
    /// How many commits have turned this write down. Each barred its round for good.
    pub round: u32,
    /// Those of the writer's [`Clearance`](crate::messages::Clearance). Without its own, no librarian countersigns the write.
    #[serde(deserialize_with = "at_most::<{ Stamp::MOST }, _, _>")]
    pub stamps: Vec<Stamp>,
    /// On the write's [`Intent`]. A page that has no key leaves it to the program that passes its calls on.
    pub autograph: Option<Box<Autograph>>,
}

/// A moment by one librarian's own clock, which nobody else can make up. So no two clocks need agree.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// Since that librarian's start.
    pub ms: u64,
    /// Only it can tell whether this is its own.
    pub tag: [u8; 16],
}

impl Stamp {
    /// No longer list is decoded.
    pub const MOST: usize = 64;
}

/// A person's signature, with what shows whose it is.
#[derive(Clone, Serialize, Deserialize)]
pub struct Autograph {
    /// Who vouches for the key.
    pub voucher: Voucher,
    /// The key that signed.
    pub key: PublicKey,
    /// On an [`Intent`].
    pub signature: Signature,
}

/// What a writer signs.
#[derive(Serialize)]
pub struct Intent {
    library: PublicKey,
    /// The write as a manifest lists it.
    pub listed: WriteId,
    /// The hash of all that the write asks for.
    content: Digest,
    /// See [`Write::after`].
    pub after: u64,
    stamps: Vec<Stamp>,
}

impl Statement for Intent {
    const PURPOSE: &'static str = "lanternfold write 1";
}

impl Intent {
    /// The bytes that are signed, for a key that is held elsewhere.
    pub fn to_be_signed(&self) -> Vec<u8> {
        encode(&(Self::PURPOSE, self))
    }
}

/// Whoever holds a writer's key.
#[async_trait::async_trait]
pub trait Signer: Send + Sync {
    /// `None` if it has no key just now.
    async fn sign(&self, intent: &Intent) -> Option<Autograph>;
}

#[async_trait::async_trait]
impl Signer for Profile {
    async fn sign(&self, intent: &Intent) -> Option<Autograph> {
        let voucher = Voucher::Credential(self.credential.clone());
        Some(Autograph { voucher, key: self.secret_key.public(), signature: self.secret_key.sign(intent) })
    }
}

/// Whoever has the keys of the roster's sign-in provider.
#[async_trait::async_trait]
pub trait SignIns: Send + Sync {
    /// The person whose `key` these tokens vouch for. The credential may have expired.
    async fn person(
        &self,
        key: PublicKey,
        id_token: &str,
        renewal: Option<&str>,
    ) -> Result<(Credential, SignedIn), Refusal>;

    /// `None` until it has any.
    fn signers(&self) -> Option<Signers>;
}

impl AnyWrite {
    /// The write that this request is, if it is one.
    pub fn of(request: Request) -> Option<Self> {
        match request {
            Request::Write(write) => Some(write.into()),
            Request::WriteIndex(write) => Some(Self::Index(write)),
            _ => None,
        }
    }

    /// Hashes the whole write. Its listed id covers that hash, so no other write can earn its receipt.
    pub fn intent(&self, library: PublicKey) -> Intent {
        let (id, after, content) = match self {
            Self::Document(it) => (it.id, it.after, Digest::of(&encode(&(0u8, &it.name, &it.change, it.seen)))),
            Self::Index(it) => (it.id, it.after, Digest::of(&encode(&(1u8, &it.change)))),
        };
        let Warrant { round, stamps, .. } = self.warrant();
        Intent { library, listed: id.listed(*round, content), content, after, stamps: stamps.clone() }
    }

    /// Signs it as it stands, and returns its listed id.
    pub async fn sign(&mut self, library: PublicKey, signer: &dyn Signer) -> WriteId {
        let intent = self.intent(library);
        self.warrant_mut().autograph = signer.sign(&intent).await.map(Box::new);
        intent.listed
    }

    /// What entitles the librarians to commit it.
    pub fn warrant(&self) -> &Warrant {
        match self {
            Self::Document(write) => &write.warrant,
            Self::Index(write) => &write.warrant,
        }
    }

    /// Any change to it calls for a new signature.
    pub fn warrant_mut(&mut self) -> &mut Warrant {
        match self {
            Self::Document(write) => &mut write.warrant,
            Self::Index(write) => &mut write.warrant,
        }
    }

    /// See [`Write::after`].
    pub fn set_after(&mut self, snapshot: u64) {
        match self {
            Self::Document(write) => write.after = snapshot,
            Self::Index(write) => write.after = snapshot,
        }
    }

    /// Whether somebody of this role may make it.
    pub fn is_for(&self, role: Role) -> bool {
        match self {
            Self::Document(write) => write.change.role() == role,
            Self::Index(_) => matches!(role, Role::Admin | Role::Indexer),
        }
    }

    /// Whether its receipt comes only once its commit has settled.
    pub fn is_settled(&self) -> bool {
        match self {
            Self::Document(write) => !write.is_provisional,
            Self::Index(write) => matches!(write.change, IndexChange::Switch { .. }),
        }
    }

    /// The collection that it changes, or `None` if that is everybody's [by omission](Write::is_by_omission). The index of
    /// the text counts as everybody's.
    pub fn destination(&self) -> Option<CollectionId> {
        let Self::Document(write) = self else { return Some(CollectionId::EVERYBODY) };
        Some(write.name.collection()).filter(|&it| it != CollectionId::EVERYBODY || !write.is_by_omission)
    }

    /// That one, and the collection that it moves a document to. Its writer must be able to write in both.
    pub fn destinations(&self) -> Vec<Option<CollectionId>> {
        let mut all = vec![self.destination()];
        if let Self::Document(write) = self
            && let Change::Move(to) = &write.change
            && to.name.collection() != write.name.collection()
        {
            all.push(Some(to.name.collection()));
        }
        all
    }

    /// Whether it asks for an earlier version.
    pub fn restores(&self) -> bool {
        matches!(self, Self::Document(write) if matches!(write.change, Change::Restore(Some(_)) | Change::RestoreMoved(_)))
    }
}

impl From<Write> for AnyWrite {
    fn from(write: Write) -> Self {
        Self::Document(write.into())
    }
}

impl From<AnyWrite> for Request {
    fn from(write: AnyWrite) -> Self {
        match write {
            AnyWrite::Document(write) => Self::Write(*write),
            AnyWrite::Index(write) => write.into(),
        }
    }
}

impl Call for AnyWrite {
    type Reply = Receipt;
}
