"""The encoding and the cryptography of docs/protocol.md."""

import hashlib
import hmac
import itertools
import struct

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat


def uint(*numbers: int) -> bytes:
    return b"".join(bytes([n]) if n < 128 else bytes([n & 127 | 128]) + uint(n >> 7) for n in numbers)


def string(data: bytes) -> bytes:
    data = data.encode() if isinstance(data, str) else data
    return uint(len(data)) + data


def listed(items) -> bytes:
    items = list(items)
    return uint(len(items)) + b"".join(items)


def option(item: bytes | None) -> bytes:
    return b"\0" if item is None else b"\1" + item


def le32(*numbers: int) -> bytes:
    return struct.pack(f"<{len(numbers)}I", *numbers)


def sha256(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def chosen(label: str, length: int) -> bytes:
    """Stands in for randomness, so that the vectors come out the same every time."""
    return hashlib.shake_128(label.encode()).digest(length)


class Identity:
    def __init__(self, label):
        self.secret = chosen(label, 32)
        self.key = Ed25519PrivateKey.from_private_bytes(self.secret)
        self.public = self.key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)

    def sign(self, purpose, statement):
        return self.key.sign(string(purpose) + statement)

    def signed(self, purpose, statement):
        return string(statement) + self.sign(purpose, statement)


def sealing_key(secret):
    return X25519PrivateKey.from_private_bytes(secret).public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)


def seal(ephemeral, recipient, info, plain):
    """RFC 9180's SealBase, with the ephemeral key given."""

    def extract(suite, salt, label, material):
        return hmac.digest(salt, b"HPKE-v1" + suite + label + material, "sha256")

    def expand(suite, key, label, info, length):
        return hmac.digest(key, bytes([0, length]) + b"HPKE-v1" + suite + label + info + b"\1", "sha256")[:length]

    kem, suite, sender = b"KEM\0\x20", b"HPKE\0\x20\0\1\0\1", sealing_key(ephemeral)
    agreed = X25519PrivateKey.from_private_bytes(ephemeral).exchange(X25519PublicKey.from_public_bytes(recipient))
    shared = expand(kem, extract(kem, b"", b"eae_prk", agreed), b"shared_secret", sender + recipient, 32)
    context = b"\0" + extract(suite, b"", b"psk_id_hash", b"") + extract(suite, b"", b"info_hash", info)
    secret = extract(suite, shared, b"secret", b"")
    key, nonce = expand(suite, secret, b"key", context, 16), expand(suite, secret, b"base_nonce", context, 12)
    return sender + AESGCM(key).encrypt(nonce, plain, b"")


def keystream(mask: bytes, width: int, nonce: bytes, length: int) -> bytes:
    key = hmac.digest(mask, le32(width) + nonce, "sha256")[:16]
    return Cipher(algorithms.AES(key), modes.CTR((2).to_bytes(16, "big"))).encryptor().update(bytes(length))


def zstd(data):
    """A frame of raw and repeated-byte blocks (RFC 8878). A real compressor's output would change with its version."""
    blocks = []
    for byte, run in itertools.groupby(data):
        run = bytes(run)
        if len(run) >= 16:
            blocks.append([1, len(run), bytes([byte])])
        elif blocks and blocks[-1][0] == 0:
            blocks[-1][1:] = [blocks[-1][1] + len(run), blocks[-1][2] + run]
        else:
            blocks.append([0, len(run), run])
    frame = le32(0xFD2FB528) + b"\xa0" + le32(len(data))
    for at, (kind, size, body) in enumerate(blocks):
        frame += le32(size << 3 | kind << 1 | (at == len(blocks) - 1))[:3] + body
    return frame


def blake3(data: bytes, key: bytes | None = None) -> bytes:
    """For pieces' labels, the ranges of long documents, and keys. Neither Python nor `cryptography` has it."""
    iv = (0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19)
    start, mode = (struct.unpack("<8I", key), 16) if key else (iv, 0)
    columns = [(i, 4 + i, 8 + i, 12 + i) for i in range(4)]
    diagonals = [(i, 4 + (i + 1) % 4, 8 + (i + 2) % 4, 12 + (i + 3) % 4) for i in range(4)]

    def compress(state, block, counter, flags):
        v, m = [*state, *iv[:4], counter, 0, len(block), flags | mode], struct.unpack("<16I", block.ljust(64, b"\0"))
        for _ in range(7):
            for i, (a, b, c, d) in enumerate(columns + diagonals):
                for x, y, z, word, bits in (a, b, d, m[2 * i], 16), (c, d, b, 0, 12), (a, b, d, m[2 * i + 1], 8), (c, d, b, 0, 7):
                    v[x] = (v[x] + v[y] + word) & 0xFFFFFFFF
                    v[z] = ((v[z] ^ v[x]) * 0x100000001 >> bits) & 0xFFFFFFFF
            m = [m[i] for i in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
        return [v[i] ^ v[i + 8] for i in range(8)]

    def node(data, chunk, root):
        if len(data) > 1024:
            left = 1 << ((len(data) - 1) // 1024).bit_length() - 1
            halves = node(data[: left * 1024], chunk, 0) + node(data[left * 1024 :], chunk + left, 0)
            return le32(*compress(start, halves, 0, 4 | root))
        state = start
        for at in range(0, len(data), 64):
            state = compress(state, data[at : at + 64], chunk, (at == 0) | (2 | root if at + 64 >= len(data) else 0))
        return le32(*state)

    return node(data, 0, 8)
