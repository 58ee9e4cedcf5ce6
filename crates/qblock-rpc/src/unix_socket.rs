//! Unix sockets that only their owner and group can use.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use tokio::net::{UnixListener, UnixSocket, UnixStream};

const SOCKET_MODE: u32 = 0o660;
const SOCKET_BACKLOG: u32 = 1024;

/// Replaces a socket whose process has exited, and no other file.
pub async fn bind_unix_listener(path: &Path) -> io::Result<UnixListener> {
    if is_stale_socket(path).await? {
        fs::remove_file(path)?;
    }
    let socket = UnixSocket::new_stream()?;
    socket.bind(path)?;
    // No client can connect before `listen`, so the umask never decides who has access.
    fs::set_permissions(path, Permissions::from_mode(SOCKET_MODE))?;
    socket.listen(SOCKET_BACKLOG)
}

/// Returns another name of `path`, which fits into a socket address however long its directory is. The name
/// is valid while the returned directory is open.
pub fn shorten_socket_path(path: &Path) -> io::Result<(File, PathBuf)> {
    let path = std::path::absolute(path)?;
    let (parent, name) = path.parent().zip(path.file_name()).ok_or(io::ErrorKind::IsADirectory)?;
    let directory = File::open(parent)?;
    let short_path = Path::new("/proc/self/fd").join(directory.as_raw_fd().to_string()).join(name);
    Ok((directory, short_path))
}

async fn is_stale_socket(path: &Path) -> io::Result<bool> {
    let metadata = fs::symlink_metadata(path).ok().filter(|it| it.file_type().is_socket());
    let Some(metadata) = metadata else { return Ok(false) };
    match UnixStream::connect(path).await.map_err(|error| error.kind()) {
        Err(kind @ io::ErrorKind::PermissionDenied) => {
            let owner_id = metadata.uid();
            let message = format!(
                "this user may not use the socket that uid={owner_id} has created; delete it if its \
                 process has stopped"
            );
            Err(io::Error::new(kind, message))
        }
        result => Ok(matches!(result, Err(io::ErrorKind::ConnectionRefused))),
    }
}
