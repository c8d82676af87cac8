//! What keys cost: `cargo run --release -p lanternfold-protocol --example keys`.

use std::hint::black_box;
use std::time::Instant;

use lanternfold_protocol::fresh;
use lanternfold_protocol::keyring::{Claimant, CollectionId, Keyring, Member, Right, Vault};
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Role, Roster, SigningKey};

fn time<T>(what: &str, mut work: impl FnMut() -> T) -> T {
    let mut once = || {
        let began = Instant::now();
        (black_box(work()), began.elapsed())
    };
    let (value, least) = (0..5).map(|_| once()).min_by_key(|&(_, took)| took).unwrap();
    println!("  {what}: {least:.1?}");
    value
}

fn main() {
    let root = SigningKey::generate();
    let (ring, everybody) = (Keyring::founding(&root), CollectionId::EVERYBODY);
    for bytes in [5 << 10, 256 << 10] {
        println!("{bytes} bytes");
        let plain = vec![1; bytes];
        let sealed = time("seal", || ring.sealer(everybody).unwrap().seal("record", b"", &plain));
        time("open", || ring.open(everybody, "record", b"", &sealed).unwrap());
    }
    for (collections, credentials) in [(0, 3), (20, 200), (4096, 0), (4096, 20_000)] {
        println!("{collections} collections, each with a group, and {credentials} credentials in one each");
        let keys = Vec::from_iter((0..credentials).map(|_| SigningKey::generate().public()));
        let (mut roster, mut vault) = (Roster { version: 1, ..Roster::default() }, Vault::founding(&root));
        let groups = Vec::from_iter((0..collections).map(|_| format!("{:032x}", fresh::random::<u128>())));
        for (number, group) in groups.iter().enumerate() {
            let id = vault.collections.create(&format!("Matter {}", fresh::random::<u32>())).unwrap();
            let members = keys.iter().skip(number).step_by(collections).map(|&key| Member::Key(key));
            for member in members.chain([Member::Group(group.clone())]) {
                vault.collections.add(id, member, Right::Read).unwrap();
            }
        }
        vault.lock(&mut roster, &root, &[]).unwrap();
        let roster = time("the tenant turns the keys", || {
            let (mut next, mut vault) = (Roster { version: 1000, ..roster.clone() }, roster.keys.open(&root).unwrap());
            vault.turn();
            vault.lock(&mut next, &root, &keys).map(|()| next).unwrap()
        });
        let vault = time("a librarian opens them", || roster.keys.open(&root).unwrap());
        let person =
            Claimant { key: root.public(), role: Role::Reader, groups: groups.into_iter().take(100).collect() };
        let reply = time("it hands out a ring", || roster.keys.pad(&vault.keyring_of(&person)));
        time("a device checks that", || roster.keys.check(&reply).unwrap());
        println!("  {} bytes in the roster, and {} in the reply", encode(&roster.keys).len(), reply.len());
    }
}
