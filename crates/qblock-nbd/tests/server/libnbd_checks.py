"""Checks command flags and error codes with libnbd. The argument is the URI of an empty export."""

import sys

import nbd


def connect_client(use_structured_replies):
    client = nbd.NBD()
    client.set_strict_mode(0)
    client.set_request_structured_replies(use_structured_replies)
    client.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    client.connect_uri(sys.argv[1])
    return client


def assert_error(expected_errno, function, *arguments):
    try:
        function(*arguments)
    except nbd.Error as error:
        assert error.errno == expected_errno, (function.__name__, error)
    else:
        raise AssertionError(f"{function.__name__} succeeded, expected {expected_errno}")


def list_read_chunks(client, length, flags):
    chunks = []

    def add_chunk(data, offset, status, _error):
        chunks.append((offset, len(data), status))

    client.pread_structured(length, 0, add_chunk, flags)
    return chunks


def list_extents(client, length, flags):
    entries = []

    def add_entries(_context, _offset, new_entries, _error):
        entries.extend(new_entries)

    client.block_status(length, 0, add_entries, flags)
    return entries


for use_structured_replies in (False, True):
    client = connect_client(use_structured_replies)
    size = client.get_size()
    client.pwrite(b"abcdef", 4097, nbd.CMD_FLAG_FUA)
    client.zero(2, 4099, nbd.CMD_FLAG_NO_HOLE)
    client.zero(65536, 65536, nbd.CMD_FLAG_NO_HOLE | nbd.CMD_FLAG_FAST_ZERO)
    client.cache(4096, 0)
    assert client.pread(10, 4094) == b"\0\0\0ab\0\0ef\0"
    assert_error("EINVAL", client.pread, 2, size - 1)
    assert_error("EINVAL", client.trim, 2, size - 1)
    assert_error("EINVAL", client.pwrite, b"ab", 0, 1 << 9)
    assert_error("ENOSPC", client.pwrite, b"ab", size - 1)
    assert_error("ENOSPC", client.zero, 2, size - 1)
    client.shutdown()

client = connect_client(use_structured_replies=True)
assert list_read_chunks(client, 16384, 0) == [
    (0, 4096, nbd.READ_HOLE),
    (4096, 4096, nbd.READ_DATA),
    (8192, 8192, nbd.READ_HOLE),
]
assert list_read_chunks(client, 16384, nbd.CMD_FLAG_DF) == [(0, 16384, nbd.READ_DATA)]
assert list_extents(client, 16384, 0) == [4096, 3, 4096, 0, 8192, 3]
assert list_extents(client, 16384, nbd.CMD_FLAG_REQ_ONE) == [4096, 3]
assert list_extents(client, 100, nbd.CMD_FLAG_REQ_ONE) == [100, 3]
