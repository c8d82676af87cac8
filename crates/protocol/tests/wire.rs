//! The bytes on the wire. A change that fails these needs a new wire version: see `Versions::wire`.

use bytes::Bytes;
use lanternfold_protocol::catalog::{
    Change, Destination, Details, Head, Name, NameTag, Packed, Portion, SnapshotId, WriteId,
};
use lanternfold_protocol::messages::*;
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Digest, HistoryId, PublicKey, Role, Seen, Voucher};
use lanternfold_protocol::warrant::{Autograph, Stamp, Warrant};
use lanternfold_protocol::{Incompatible, Refusal, Versions};

/// Bytes in hexadecimal, where `aa*32` is one repeated.
fn bytes(text: &str) -> Vec<u8> {
    let field = |field: &str| {
        let (digits, times) = field.split_once('*').unwrap_or((field, "1"));
        hex::decode(digits).unwrap().repeat(times.parse().unwrap())
    };
    text.split_whitespace().flat_map(field).collect()
}

/// Snapshot 300 and its manifest's hash, the roster's version, the signer and the signature.
const HEAD: &str = "ac02 aa*32 01 bb*32 cc*64";

#[test]
fn requests_keep_their_bytes() {
    let (head, digest) = (decode::<Head>(&bytes(HEAD)).unwrap(), Digest([0xaa; 32]));
    let newest = SnapshotId { number: 300, manifest: digest };
    assert_eq!((head.id, head.roster), (newest, 1));
    let write = |change| Write {
        warrant: Default::default(),
        by: None,
        id: WriteId([0xdd; 16]),
        after: 9,
        name: Name::new("é").unwrap(),
        change,
        is_provisional: false,
        is_by_omission: false,
        seen: None,
    };
    let voucher = Voucher::Provider { id_token: "t".into(), renewal: None };
    let autograph = Autograph { voucher, key: PublicKey([0xbb; 32]), signature: decode(&[0xcc; 64]).unwrap() };
    let warrant =
        Warrant { round: 2, stamps: vec![Stamp { ms: 300, tag: [0xee; 16] }], autograph: Some(autograph.into()) };
    let widths = [6, 3].into_iter().collect();
    let ask = Ask { finished: vec![[0xee; 16]], ..Ask::new(head, "abc".into(), "de".into(), 128, widths) };
    let to = Destination { name: Name::new("b").unwrap(), overwrites: true, is_one_of_many: false, is_unseen: true };
    let portion = Portion { has_standing: true, versions: vec![300], marks: vec![NameTag::of_entry(7)] };
    let known: [(Request, &str); _] = [
        (GetStatus.into(), "00"),
        (GetRoster::newer_than(2).into(), "01 02 00"),
        (GetManifests { newest, above: 5 }.into(), "03 ac02 aa*32 05"),
        (GetBlob { checkpoint: 5, digest }.into(), "04 05 aa*32"),
        (Attest(digest).into(), "05 aa*32"),
        (ask.into(), &format!("06 {HEAD} 03 616263 02 6465 00 00 8001 24 01 ee*16")),
        (GetSums { answer: [0xee; 16], widths }.into(), "0e ee*16 24"),
        (GetPiece { root: digest, share: 39, can_wait: true }.into(), "07 aa*32 27 01"),
        (Stage { manifest: "m".into(), pieces: Vec::new() }.into(), "08 01 6d 00"),
        (Publish { head, is_settled: true }.into(), &format!("09 {HEAD} 01")),
        (
            write(Change::Put(Packed::verbatim("abc".into()).into())).into(),
            "0b dd*16 09 02 c3a9 01 03 00 03 616263 00 00 00 00*5 00 00 00 00*3",
        ),
        (write(Change::Delete).into(), "0b dd*16 09 02 c3a9 00 00 00 00 00*3"),
        (Write { is_by_omission: true, ..write(Change::Delete) }.into(), "0b dd*16 09 02 c3a9 00 00 01 00 00*3"),
        (
            Write { seen: Some(Seen { snapshot: 7, history: HistoryId([0xee; 8]) }), ..write(Change::Delete) }.into(),
            "0b dd*16 09 02 c3a9 00 00 00 01 07 ee*8 00*3",
        ),
        (write(Change::Describe(Details::default())).into(), "0b dd*16 09 02 c3a9 02 00 00 00 00 00*3"),
        (write(Change::Move(to)).into(), "0b dd*16 09 02 c3a9 08 01 62 01 00 01 00 00 00 00*3"),
        (write(Change::RestoreMoved(300)).into(), "0b dd*16 09 02 c3a9 09 ac02 00 00 00 00*3"),
        (write(Change::PurgePart(portion)).into(), "0b dd*16 09 02 c3a9 0a 01 01 ac02 01 00*15 07 00 00 00 00*3"),
        (GetNews { after: 9, parked: Some([0xdd; 16]) }.into(), "12 09 01 dd*16"),
        (
            Prepare { id: [0xdd; 16], sealed: vec!["abc".into()], warm_up: true, look_up: vec!["d".into()] }.into(),
            "13 dd*16 01 03 616263 01 01 01 64",
        ),
        (GetCatchUp { after: 9, part: 2 }.into(), "15 09 02"),
        (Settle(300).into(), "14 ac02"),
        (GetProof { snapshot: 300, is_settled: false, with_manifests: true }.into(), "1a ac02 00 01"),
        (
            Write { warrant, ..write(Change::Delete) }.into(),
            "0b dd*16 09 02 c3a9 00 00 00 00 02 01 ac02 ee*16 01 01 0174 00 bb*32 cc*64",
        ),
        (Certify(head).into(), &format!("1c {HEAD}")),
        (ReadRegister.into(), "1d"),
        (GetAncestry { earlier: 9, later: SnapshotId { number: 300, manifest: digest } }.into(), "1e 09 ac02 aa*32"),
        (GetTile(digest).into(), "1f aa*32"),
    ];
    for (request, expected) in known {
        assert_eq!(encode(&request), bytes(expected), "{}", request.name());
    }
}

#[test]
fn replies_and_refusals_keep_their_bytes() {
    let sums = Sums(vec![Sum { nonce: [0xee; 12], masked: "abc".into() }]);
    let answer = Answer { sums, id: [0xdd; 16], load: Load { wait_ms: 300, crowded: true }, took_ms: 5, toll_ms: 6 };
    assert_eq!(encode(&answer), bytes("01 ee*12 03 616263 dd*16 ac02 01 05 06"));
    assert_eq!(encode(&Page(vec!["a".into(), "bc".into()])), bytes("02 01 61 02 6263"));
    assert_eq!(encode(&Refusal::Denied("no".into())), bytes("03 02 6e6f"));
    assert_eq!(encode(&Refusal::Busy), bytes("05"));
    assert_eq!(encode(&(Refusal::TimedOut, Refusal::OtherLibrarian)), bytes("10 11"));
    assert_eq!(encode(&(Refusal::NoDestination, Refusal::Taken)), bytes("1a 1c"));
    let mismatch = Incompatible { node: Versions { oldest: 3, newest: 4 }, caller: Versions::only(2) };
    assert_eq!(encode(&Refusal::Incompatible(mismatch)), bytes("0f 03 04 02 02"));
    let expired = Refusal::Expired(decode(&bytes(HEAD)).unwrap());
    assert_eq!(encode(&expired), bytes(&format!("08 {HEAD}")));
}

#[test]
fn a_request_that_the_role_may_not_send_is_refused_unread() {
    assert!(matches!(Request::decode_from(Role::Reader, &bytes("08 ff*9").into()), Err(Refusal::Denied(_))));
    // The same kind, spelled with a needless second byte.
    assert!(matches!(Request::decode_from(Role::Reader, &bytes("8800 00 00").into()), Err(Refusal::Denied(_))));
    assert!(matches!(Request::decode_from(Role::Librarian, &bytes("08 ff*9").into()), Err(Refusal::Malformed)));
}

#[test]
fn a_list_of_a_million_empty_items_is_refused() {
    assert!(decode::<Page>(&encode(&vec![Bytes::new(); 1_000_000])).is_err());
    assert!(Request::decode_from(Role::Librarian, &bytes("08 00 01 00*6").into()).is_ok());
    assert!(Request::decode_from(Role::Librarian, &bytes("08 00 c0843d 00*6000000").into()).is_err());
}

#[test]
fn a_refusal_cannot_command_a_terminal_or_flood_a_log() {
    let hostile = Refusal::Unavailable(format!("\x1b[2J\n{}", "x".repeat(1 << 20)));
    let shown = decode::<Refusal>(&encode(&hostile)).unwrap().to_string();
    assert!(shown.len() <= 500 && !shown.contains(char::is_control));
}
