// Holds each step of a retrieval to the known answers of docs/vectors, which another implementation made.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { describe, test } from "node:test";
import { AEAD_AES_128_GCM, CipherSuite, KDF_HKDF_SHA256, KEM_DHKEM_X25519_HKDF_SHA256 } from "hpke";
import { indexOfBlocks, nameOfBlock } from "../src/catalog/blocks.ts";
import { applyToIndex, parseIndex } from "../src/catalog/index.ts";
import { changesOf, Listing } from "../src/catalog/listing.ts";
import { Contents, openBlob, openChain } from "../src/catalog/manifest.ts";
import { lineOf, nameKey } from "../src/catalog/names.ts";
import { unpack } from "../src/catalog/packing.ts";
import { type Bytes, concat, fromHex, hex, Malformed } from "../src/protocol/bytes.ts";
import { SealingKeys } from "../src/protocol/keys.ts";
import { encodeRequest, Head, Pin, Retrieve, Signed } from "../src/protocol/messages.ts";
import { decode } from "../src/protocol/postcard.ts";
import { openRoster, verifyPin } from "../src/protocol/roster.ts";
import { loadZstd } from "../src/protocol/zstd.ts";
import { aimAt, columnsOf, noiseBytes, prepare, unfold } from "../src/scheme/retrieval.ts";
import { forBlocks, sideOf } from "../src/scheme/settings.ts";
import { masksOf, seal, unmask } from "../src/secret/sealing.ts";
import { emptyDigest, find, openSeat } from "../src/secret/seat.ts";

await loadZstd();

async function x25519(secret: string): Promise<CryptoKeyPair> {
  const privateKey = await KEM_DHKEM_X25519_HKDF_SHA256().DeserializePrivateKey(fromHex(secret), true);
  const { kty, crv, x } = await crypto.subtle.exportKey("jwk", privateKey);
  return { privateKey, publicKey: await crypto.subtle.importKey("jwk", { kty, crv, x }, "X25519", true, []) };
}

function suiteWith(ephemeral: CryptoKeyPair) {
  const kem = () => ({ ...KEM_DHKEM_X25519_HKDF_SHA256(), GenerateKeyPair: async () => ephemeral });
  return new CipherSuite<CryptoKey>(kem, KDF_HKDF_SHA256, AEAD_AES_128_GCM);
}

const flipped = (bytes: Bytes, at: number) => bytes.map((byte, other) => byte ^ Number(other === at));

for (const file of ["standard", "sliced"]) {
  const known = JSON.parse(readFileSync(new URL(`../../../docs/vectors/${file}.json`, import.meta.url), "utf8"));
  const library = fromHex(known.library);
  const roster = await openRoster(library, decode(Signed, fromHex(known.roster)));
  const [{ scheme }, head, nonce] = [roster, decode(Head, fromHex(known.head)), fromHex(known.pin.nonce)];
  const round = () => decode(Pin.reply, fromHex(known.pin.reply));
  const keys = await new SealingKeys().with(roster, round().keys, nonce);
  const manifests = (await openChain(head.id, known.manifests.map(fromHex).reverse())).reverse();
  const index = parseIndex(fromHex(known.checkpoint.index));
  for (const manifest of manifests) applyToIndex(index, manifest);

  describe(`the ${file} vectors`, () => {
    test("a roster with any byte changed is refused", async () => {
      const { encoded, signature } = decode(Signed, fromHex(known.roster));
      for (let at = 0; at < encoded.length; at += 97) {
        await assert.rejects(openRoster(library, { encoded: flipped(encoded, at), signature }), Malformed);
      }
    });

    test("the pin is made and verified", async () => {
      assert.equal(hex(encodeRequest(Pin, { nonce, keys: new SealingKeys().tags(roster) })), known.pin.request);
      assert.deepEqual((await verifyPin(roster, round(), nonce)).head, head);
    });

    test("a pin that is replayed, short of a quorum or has one server twice is refused", async () => {
      const [{ attestations, nonces }, other] = [round(), flipped(nonce, 0)];
      const [first, second, ...rest] = attestations;
      await assert.rejects(verifyPin(roster, round(), other), Malformed);
      await assert.rejects(verifyPin(roster, { ...round(), nonces: [...nonces, other] }, other), Malformed);
      for (const fake of [
        [],
        [second],
        [{ ...first, signature: flipped(first.signature, 0) }],
        [{ ...first, head: { ...first.head, signature: flipped(first.head.signature, 0) } }],
        [{ ...first, share: scheme.servers }],
      ]) {
        const forged = { ...round(), attestations: [...fake, second, ...rest] };
        await assert.rejects(verifyPin(roster, forged, nonce), Malformed);
      }
    });

    test("no bad offer replaces a sealing key", async () => {
      for (const { about, offer } of known.bad_offers) {
        // A pin's reply with no nonces, no attestations and this one offer.
        const after = await keys.with(roster, decode(Pin.reply, fromHex(`00000001${offer}`)).keys, nonce);
        assert.deepEqual(after.byShare(roster), keys.byShare(roster), about);
      }
    });

    test("blobs and manifests open only under their own hashes", async () => {
      const blobs: Bytes[][] = known.checkpoint.blobs.map((blob: any) => [blob.digest, blob.compressed].map(fromHex));
      const plain = await Promise.all(blobs.map(([digest, compressed]) => openBlob(digest, compressed)));
      assert.deepEqual(plain.slice(0, 2).map(hex), [known.checkpoint.index, known.checkpoint.listing]);
      assert.deepEqual(decode(Contents, plain.at(-1)!).listing, [blobs[1][0]]);
      await assert.rejects(openBlob(blobs[0][0], blobs[1][1]), Malformed);
      await assert.rejects(openChain(head.id, [manifests[2].bytes, manifests[0].bytes]), Malformed);
    });

    test("the listing is the same from a checkpoint as from an earlier one and the manifests", () => {
      const update = (section: string, log: typeof manifests) =>
        Listing.empty.updated({
          snapshot: 3,
          transfer: [],
          section: fromHex(section),
          changes: log.flatMap(changesOf),
        });
      const expected = known.documents.map((it: any) => [it.name, it.bytes, it.parts, it.is_text, it.details]);
      for (const listing of [update(known.listing, []), update(known.checkpoint.listing, manifests)]) {
        const listed = [...listing];
        assert.deepEqual(
          listed.map((it) => [it.name, it.bytes, it.parts, it.isText, lineOf(it.details)]),
          expected,
        );
        assert.equal(listing.size, expected.length);
        listed.forEach((it, at) => assert.deepEqual([...listing.startingAt(it.name)], listed.slice(at)));
        listed.forEach((it) => assert.deepEqual(listing.get(it.name), it));
      }
    });

    test("a search's blocks are found, aimed at and opened", async () => {
      const [{ numbers, blocks, set }, narrow, ofBlocks] = [
        known.search,
        forBlocks(scheme)!,
        indexOfBlocks(scheme, index),
      ];
      const [side, empty] = [sideOf(scheme, ofBlocks.stripes), await emptyDigest(scheme)];
      const names: string[] = numbers.map((block: number) => nameOfBlock(index.textIndex, { generation: 0, block }));
      const places = names.map((name) => find(scheme, ofBlocks, nameKey(name), empty));
      const noise = (at: number) =>
        fromHex(set.noise)
          .slice(at * noiseBytes(scheme, side))
          .slice(0, noiseBytes(scheme, side));
      const aim = concat(places.map(({ slot }, at) => aimAt(scheme, prepare(scheme, side, noise(at)).pads, slot)));
      const queries = { kind: "enclosed" as const, sealed: set.sealed.map(fromHex) };
      assert.equal(hex(encodeRequest(Retrieve, { head, queries, aim, span: "blocks", timeLeftMs: 4400 })), set.request);

      const [masks, folds] = [
        masksOf(set.mask_seeds.map(fromHex), head.id, "blocks", aim),
        decode(Retrieve.reply, fromHex(set.reply)),
      ];
      const unmasked = await Promise.all(folds.map((fold, slice) => unmask(scheme, masks, slice, fold)));
      for (const [at, place] of places.entries()) {
        const seat = place.slot % scheme.seats;
        const lanes = unmasked.map((fold) => unfold(narrow, set.steps, columnsOf(scheme, narrow, at, fold), seat));
        assert.equal(hex((await openSeat(scheme, place, lanes, narrow)) ?? new Uint8Array()), blocks[at]);
        const damaged = lanes.map((lane) => flipped(lane, lane.length - 1));
        await assert.rejects(openSeat(scheme, place, damaged, narrow), Malformed);
      }
    });

    for (const retrieval of known.retrievals) {
      test(`a retrieval: ${retrieval.about}`, async () => {
        const seats = [];
        for (const [part, slot] of retrieval.slots.entries()) {
          const place = find(scheme, index, nameKey(retrieval.name, part), await emptyDigest(scheme));
          assert.deepEqual([place.slot, index.stripes + 1], [slot.slot, slot.stripes]);
          const { queries, pads } = prepare(scheme, sideOf(scheme, index.stripes), fromHex(slot.noise));
          const aim = aimAt(scheme, pads, place.slot);
          assert.deepEqual([queries.map(hex), hex(aim)], [slot.prepared, slot.aim]);
          assert.throws(() => aimAt(scheme, pads, place.slot), "pads serve once");

          const seeds: Bytes[] = slot.mask_seeds.map(fromHex);
          const sealOne = async (query: Bytes, share: number) => {
            const suite = suiteWith(await x25519(slot.ephemeral_secrets[share]));
            return seal(library, share, keys.byShare(roster)[share], seeds[share], query, suite);
          };
          const enclosed = { kind: "enclosed" as const, sealed: await Promise.all(queries.map(sealOne)) };
          assert.equal(
            hex(encodeRequest(Retrieve, { head, queries: enclosed, aim, span: "documents", timeLeftMs: 4400 })),
            slot.request,
          );
          const masks = masksOf(seeds, head.id, "documents", aim);

          const open = async (reply: string) => {
            const folds = decode(Retrieve.reply, fromHex(reply));
            const unmasked = await Promise.all(folds.map((fold, slice) => unmask(scheme, masks, slice, fold)));
            const steps = folds.map((fold) => fold.steps.map((step) => step.map(({ share }) => share)));
            const lanes = unmasked.map((fold, slice) => unfold(scheme, steps[slice], fold, place.slot % scheme.seats));
            return { unmasked, lanes };
          };
          const { unmasked, lanes } = await open(slot.reply);
          assert.deepEqual([unmasked.map(hex), lanes.map(hex)], [slot.unmasked, slot.lanes]);
          seats.push(await openSeat(scheme, place, lanes));

          await assert.rejects(openSeat(scheme, place, (await open(slot.damaged_reply)).lanes), Malformed);
          const [whole, { length }] = [concat(lanes), lanes[0]];
          for (let at = 0; at < whole.length; at++) {
            const damaged = lanes.map((lane, slice) => flipped(lane, at - slice * length));
            await assert.rejects(openSeat(scheme, place, damaged), Malformed, `damage at byte ${at} went unnoticed`);
          }
        }
        const unpacked =
          seats[0] &&
          unpack(
            scheme.slotBytes,
            seats.map((seat) => seat ?? new Uint8Array()),
          );
        assert.equal(!unpacked ? "missing" : "parts" in unpacked ? "long" : "found", retrieval.outcome);
        if (retrieval.outcome === "found") assert.equal(hex(unpacked as Bytes), retrieval.document);
      });
    }
  });
}
