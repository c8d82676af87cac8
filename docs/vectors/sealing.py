"""Everybody's keys of the first generation, and what is sealed under them, as docs/protocol.md has it."""

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from primitives import blake3, chosen, le32, sha256

SECRET = chosen("library secret", 32)
EVERYBODY = bytes(2)


def derive(key: bytes, label: str, context: bytes = b"") -> bytes:
    return blake3(le32(len(label)) + label.encode() + context, key)


def first_generation() -> bytes:
    key = derive(SECRET, "generations", EVERYBODY)
    for _ in range(32):
        key = derive(key, "child", b"\0")
    return key


KEY = first_generation()


def tag(name: str) -> bytes:
    """A block's name is no secret."""
    return sha256(name.encode()) if name < " " else derive(derive(SECRET, "naming", EVERYBODY), "tag", name.encode())


def sealed(purpose: str, context: bytes, plain: bytes, salt: bytes = b"") -> bytes:
    key = derive(KEY, purpose, context)
    nonce = derive(derive(key, "salt", salt), "nonce", plain)[:12]
    ciphertext: bytes = ChaCha20Poly1305(derive(key, "cipher")).encrypt(nonce, plain, b"")
    return le32(0) + nonce + ciphertext


def encrypted(name: str, digest: bytes, stored: bytes) -> tuple[bytes, bytes]:
    """A long document's key, and its bytes under that. `digest` is of the plain ones."""
    key = derive(derive(KEY, "long document", tag(name) + digest), "derived")
    return key, Cipher(algorithms.ChaCha20(key, bytes(16)), None).encryptor().update(stored)
