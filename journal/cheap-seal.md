# A cheaper seal

**Problem.** [Bug 1645](bugs/bug-1645-datagrams-in-the-clear.md)'s encryption derived and expanded a new AES key for every packet. In a profile of 15,000 servers of gauges that was 10.6% of a relay, and 2.2 kB of garbage a packet.

## The construction

`K` is a source's 32-byte key. `P` is the whole plain packet: its first byte, both nonces, its number, its body and any salt.

    tag    = the first 16 bytes of HMAC-SHA-256(K, P)
    E      = HMAC-SHA-256(K, "packet cipher")
    packet = P, with what follows the id encrypted by AES-256-CTR under E, from the counter `tag`; and then the tag

The receiver decrypts a copy, computes the tag of the result, and compares the two in constant time. It parses nothing but the id before that.

## The argument

This is the SIV composition of Rogaway and Shrimpton, on which RFC 5297 rests: a pseudorandom function of the header and the message is both the tag and the IV of counter mode.
RFC 5297 takes AES-CMAC for that function, and this takes HMAC. Each point below is something for a reviewer to check.

1. **The two keys are independent.** `E` is the function's value at a string that is never authenticated. Every packet begins with a byte from 0x80 to 0x8B, every join envelope with
   0xC0 or 0xC1, and the older keystream's keys are its values at strings that begin `keystream `. `KeyRing.Key.derive` is applied only to a zone's keys.
2. **The tag covers everything,** the clear header included, so the header is SIV's associated data. Where the encrypted part begins and ends follows from bytes that the tag covers.
3. **Counters do not repeat.** Both ends of a source's traffic share `E`, but the first byte names the side, so their packets differ. Distinct packets have independent 128-bit tags, and a packet has at most 88 blocks.
   Among `q` packets two ranges of counters overlap with a probability under 88 q² / 2^128. A source sends and is sent under 2^26 packets in the year that a key lasts, which gives 2^-69.
4. **A clone is safe.** A cloned machine repeats nonces and numbers, which is why GCM was no option. Here it shows only whether two whole packets are equal.
5. **No downgrade.** The bits that name the encryption are in the first byte, which the tag covers. A relay answers in the way of the last authentic packet that it accepted in a live session,
   and a challenge, which has no secret in it, in the way of the packet that it answers. A new agent always sends the new form.
6. **What is unchanged:** the tag, the keys and their rotation, sessions and replay windows, and that a relay which has not yet heard a source writes to it in the clear.

An agent of version 11 or 12 sets the bit 0x04, and is opened and answered as before. A new agent sets 0x08, which an old relay refuses, so relays are upgraded first, as they always were.
`PacketTest` has a packet that a build of version 12 sealed, and one of the new form that Python's `hmac` and `openssl enc` made.

## Options

| option | why not |
| --- | --- |
| AES-GCM with the packet's number as its nonce | A clone repeats the nonce, which gives away the authentication key. |
| AES-GCM-SIV (RFC 8452) | Java 17 lacks it, and it too expands a key for each packet. |
| RFC 5297 itself | Java has no CMAC, so it would be our own code, and each source would keep two ciphers. Its tag would also differ from the one that old agents need. |
| AES-ECB over counters, as in the prototype | It is counter mode written by hand. The JDK's own skips the key's expansion when it is given the same key again. |

## What it gains

These are the median of 15 alternate rounds of `Packet.open`, by the thread's processor time, on a crowded machine. With many keys, each packet finds its source's cipher out of the cache.

| sources | bytes | before | now |
| --- | --- | --- | --- |
| 250 | 70 | 2.87 µs, 2.7 kB of garbage | 0.65 µs, 0.7 kB |
| 250 | 1,000 | 3.49 µs | 1.52 µs |
| 15,000 | 70 | 3.24 µs | 1.83 µs |
| 15,000 | 1,000 | 4.50 µs | 3.07 µs |

A relay also hashed each packet's body, a byte at a time, to tell a clone from a replay. It now uses two bytes of the tag.

## The review

Someone who wrote none of it read the six points against `Packet`, `PacketCipher` and `AuthenticatedChannel`, and found no fault. A packet with both bits of encryption set is refused,
since its first byte then matches no mark. This was a reading, and no proof was checked by machine.
