//! The TLS 1.3 record layer of an established connection (RFC 8446, section 5).
//!
//! rustls performs the handshake and derives every key, through its interface for kernel TLS. Its own
//! record layer allocates and copies each record up to three times. See `journal/request-path.md`.
//!
//! Both ends must be this implementation. After the handshake it accepts one handshake message, a
//! `KeyUpdate` that fills exactly one record. A fragmented or coalesced one (section 5.1), or a session
//! ticket (section 4.6.1), is valid TLS but ends the connection. The server sends no tickets.

use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Buf;
use rustls::crypto::cipher::{Iv, Nonce};
use rustls::kernel::KernelConnection;
use rustls::{AlertDescription, ConnectionTrafficSecrets, Error, ExtractedSecrets, InvalidMessage};

use super::cipher::{CipherKey, TRAILER_BYTES};

pub(super) const RECORD_HEADER_BYTES: usize = 5;
const MAX_CONTENT_BYTES: usize = 1 << 14;
/// Section 5.2 permits an expansion of 256 bytes by any cipher.
pub(super) const MAX_RECORD_BYTES: usize = RECORD_HEADER_BYTES + MAX_CONTENT_BYTES + 256;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
const WARNING_LEVEL: u8 = 1;
const FATAL_LEVEL: u8 = 2;
const KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 0];
/// Also asks the receiver to update its own key.
const KEY_UPDATE_REQUEST: &[u8] = &[24, 0, 0, 1, 1];

/// A first sequence number and its key.
type Secrets = (u64, ConnectionTrafficSecrets);

/// Erases the difference between a client's and a server's [`KernelConnection`].
trait KeySchedule: Send {
    fn update_send_secrets(&mut self) -> Result<Secrets, Error>;
    fn update_receive_secrets(&mut self) -> Result<Secrets, Error>;
}

impl<Data: Send> KeySchedule for KernelConnection<Data> {
    fn update_send_secrets(&mut self) -> Result<Secrets, Error> {
        self.update_tx_secret()
    }

    fn update_receive_secrets(&mut self) -> Result<Secrets, Error> {
        self.update_rx_secret()
    }
}

/// One direction's key. It is not `Clone`, so no nonce is used twice.
struct TrafficKey {
    key: CipherKey,
    iv: Iv,
    sequence: u64,
}

pub(super) struct RecordEncrypter {
    key: TrafficKey,
    schedule: Arc<Mutex<dyn KeySchedule>>,
    /// The cipher suite's limit for one key.
    max_record_count: u64,
    /// Makes the next record a key update.
    pub is_update_requested: bool,
}

pub(super) struct RecordDecrypter {
    key: TrafficKey,
    schedule: Arc<Mutex<dyn KeySchedule>>,
    /// The peer has asked for an update of the other direction's key.
    pub is_update_requested: bool,
}

pub(super) fn create_record_layer<Data: Send + 'static>(
    (secrets, connection): (ExtractedSecrets, KernelConnection<Data>),
) -> Result<(RecordEncrypter, RecordDecrypter), Error> {
    let suite = connection.negotiated_cipher_suite().tls13().ok_or(Error::HandshakeNotComplete)?;
    let schedule = Arc::new(Mutex::new(connection));
    let encrypter = RecordEncrypter {
        key: TrafficKey::new(secrets.tx)?,
        schedule: schedule.clone(),
        max_record_count: suite.common.confidentiality_limit,
        is_update_requested: false,
    };
    let key = TrafficKey::new(secrets.rx)?;
    Ok((encrypter, RecordDecrypter { key, schedule, is_update_requested: false }))
}

/// Returns the size of the record that starts with `header`, including that header.
pub(super) fn parse_record_bytes(header: &[u8; RECORD_HEADER_BYTES]) -> Result<usize, Error> {
    match RECORD_HEADER_BYTES + usize::from(u16::from_be_bytes([header[3], header[4]])) {
        record_bytes @ ..=MAX_RECORD_BYTES => Ok(record_bytes),
        _ => Err(Error::PeerSentOversizedRecord),
    }
}

/// Returns the alert that sections 5 and 6 require after a received record has caused `error`.
pub(super) fn select_alert(error: &Error) -> AlertDescription {
    match error {
        Error::AlertReceived(_) => AlertDescription::CloseNotify,
        Error::DecryptError => AlertDescription::BadRecordMac,
        Error::PeerSentOversizedRecord => AlertDescription::RecordOverflow,
        Error::InvalidMessage(_) => AlertDescription::UnexpectedMessage,
        _ => AlertDescription::InternalError,
    }
}

fn lock_schedule(
    schedule: &Arc<Mutex<dyn KeySchedule>>,
) -> MutexGuard<'_, dyn KeySchedule + 'static> {
    schedule.lock().expect("a key update does not panic")
}

impl TrafficKey {
    fn new((sequence, secrets): Secrets) -> Result<Self, Error> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            unreachable!("only TLS13_AES_128_GCM_SHA256 is configured");
        };
        Ok(Self { key: CipherKey::new(key.as_ref())?, iv, sequence })
    }

    fn take_nonce(&mut self) -> Nonce {
        self.sequence += 1;
        Nonce::new(&self.iv, self.sequence - 1)
    }
}

impl RecordEncrypter {
    /// Encrypts as much of `plaintext` as is sure to fit `output`, and returns the size of the records.
    pub fn encrypt_records(
        &mut self,
        plaintext: &mut impl Buf,
        output: &mut [u8],
    ) -> Result<usize, Error> {
        let mut output_bytes = 0;
        while plaintext.has_remaining() && output_bytes + MAX_RECORD_BYTES <= output.len() {
            let record = &mut output[output_bytes..];
            if self.is_update_requested || self.key.sequence + 1 >= self.max_record_count {
                output_bytes += self.encrypt_record(HANDSHAKE, &mut { KEY_UPDATE }, record)?;
                self.key = TrafficKey::new(lock_schedule(&self.schedule).update_send_secrets()?)?;
                self.is_update_requested = false;
            } else {
                output_bytes += self.encrypt_record(APPLICATION_DATA, plaintext, record)?;
            }
        }
        Ok(output_bytes)
    }

    /// Returns the last record of a connection.
    pub fn encrypt_alert(&mut self, alert: AlertDescription) -> Result<Vec<u8>, Error> {
        let level =
            if alert == AlertDescription::CloseNotify { WARNING_LEVEL } else { FATAL_LEVEL };
        let content = [level, alert.into()];
        let mut record = vec![0; RECORD_HEADER_BYTES + content.len() + TRAILER_BYTES];
        self.encrypt_record(ALERT, &mut &content[..], &mut record)?;
        Ok(record)
    }

    fn encrypt_record(
        &mut self,
        content_type: u8,
        plaintext: &mut impl Buf,
        output: &mut [u8],
    ) -> Result<usize, Error> {
        let content_bytes = plaintext.remaining().min(MAX_CONTENT_BYTES);
        let length = ((content_bytes + TRAILER_BYTES) as u16).to_be_bytes();
        let (header, body) = output.split_at_mut(RECORD_HEADER_BYTES);
        header.copy_from_slice(&[APPLICATION_DATA, 3, 3, length[0], length[1]]);
        let (body, nonce) = (&mut body[..content_bytes + TRAILER_BYTES], self.key.take_nonce());
        if let Some(source) = plaintext.chunk().get(..content_bytes) {
            self.key.key.encrypt_body(nonce, header, Some(source), content_type, body)?;
            plaintext.advance(content_bytes);
        } else {
            plaintext.copy_to_slice(&mut body[..content_bytes]);
            self.key.key.encrypt_body(nonce, header, None, content_type, body)?;
        }
        Ok(RECORD_HEADER_BYTES + content_bytes + TRAILER_BYTES)
    }
}

impl RecordDecrypter {
    /// Decrypts one whole record in place, and returns its application data, which can be empty.
    /// The connection must end after an error.
    pub fn decrypt_record<'a>(&mut self, record: &'a mut [u8]) -> Result<&'a [u8], Error> {
        // The tag covers the header, so a changed type or version fails as well.
        let (header, body) = record.split_at_mut(RECORD_HEADER_BYTES);
        let nonce = self.key.take_nonce();
        let plaintext = self.key.key.decrypt_body(nonce, header, body)?;
        // Section 5.4 limits the content and its padding together.
        if plaintext.len() > MAX_CONTENT_BYTES + 1 {
            return Err(Error::PeerSentOversizedRecord);
        }
        let type_index = (plaintext.iter().rposition(|&byte| byte != 0))
            .ok_or(InvalidMessage::InvalidContentType)?;
        match (plaintext[type_index], &plaintext[..type_index]) {
            (APPLICATION_DATA, content) => Ok(content),
            (HANDSHAKE, content @ (KEY_UPDATE | KEY_UPDATE_REQUEST)) => {
                self.is_update_requested |= content == KEY_UPDATE_REQUEST;
                self.key =
                    TrafficKey::new(lock_schedule(&self.schedule).update_receive_secrets()?)?;
                Ok(&[])
            }
            (ALERT, &[_, description]) => Err(Error::AlertReceived(description.into())),
            _ => Err(InvalidMessage::UnexpectedMessage("after the handshake").into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::duplex;

    use super::super::handshake::tests::connect_sessions;
    use super::{
        Error, MAX_RECORD_BYTES, RecordDecrypter, RecordEncrypter, TRAILER_BYTES,
        parse_record_bytes,
    };

    async fn create_client_and_server() -> [(RecordEncrypter, RecordDecrypter); 2] {
        let (mut client, mut server) = duplex(1 << 16);
        let sessions = connect_sessions(&mut client, &mut server).await;
        sessions.map(|session| (session.encrypter, session.decrypter))
    }

    fn encrypt_message(encrypter: &mut RecordEncrypter, mut message: &[u8]) -> Vec<u8> {
        let mut output = vec![0; message.len() + 2 * MAX_RECORD_BYTES];
        let output_bytes = encrypter.encrypt_records(&mut message, &mut output).unwrap();
        output[..output_bytes].to_vec()
    }

    fn decrypt_message(decrypter: &mut RecordDecrypter, records: &[u8]) -> Result<Vec<u8>, Error> {
        let (mut message, mut records) = (Vec::new(), &mut records.to_vec()[..]);
        while let Some(header) = records.first_chunk() {
            let record_bytes = parse_record_bytes(header)?;
            let record = records.split_off_mut(..record_bytes).ok_or(Error::DecryptError)?;
            message.extend(decrypter.decrypt_record(record)?);
        }
        Ok(message)
    }

    #[tokio::test]
    async fn replaces_key_before_it_exceeds_its_record_limit() {
        let [(mut encrypter, _), (_, mut decrypter)] = create_client_and_server().await;
        assert_eq!(encrypter.max_record_count, 1 << 24);
        encrypter.max_record_count = 4;

        for length in [1, 16_384, 16_385, 200_000, 7] {
            let message: Vec<_> = (0..length).map(|index| (index % 3) as u8).collect();
            let records = encrypt_message(&mut encrypter, &message);

            assert!(decrypt_message(&mut decrypter, &records) == Ok(message), "length={length}");
            assert!(encrypter.key.sequence < 4, "length={length}");
        }
    }

    #[tokio::test]
    async fn rejects_record_whose_content_and_padding_exceed_limit() {
        let [(mut encrypter, _), (_, mut decrypter)] = create_client_and_server().await;
        let cases = [(16_384, 0, true), (1, 16_383, true), (16_385, 0, false), (1, 16_384, false)];
        for (content_bytes, padding_bytes, is_valid) in cases {
            let mut body = [vec![1; content_bytes], vec![23], vec![0; padding_bytes]].concat();
            let last_byte = body.pop().unwrap();
            body.extend([0; TRAILER_BYTES]);
            let length = (body.len() as u16).to_be_bytes();
            let header = [23, 3, 3, length[0], length[1]];
            let nonce = encrypter.key.take_nonce();
            encrypter.key.key.encrypt_body(nonce, &header, None, last_byte, &mut body).unwrap();

            let result = decrypt_message(&mut decrypter, &[&header, &body[..]].concat());

            let expected = is_valid.then_some(content_bytes).ok_or(Error::PeerSentOversizedRecord);
            assert_eq!(result.map(|data| data.len()), expected, "padding_bytes={padding_bytes}");
        }
    }

    #[tokio::test]
    async fn rejects_changed_repeated_and_reflected_records() {
        let [(mut encrypter, mut own_decrypter), (_, mut decrypter)] =
            create_client_and_server().await;
        let record = encrypt_message(&mut encrypter, b"message");
        let sequence = decrypter.key.sequence;

        for index in 0..record.len() {
            let mut changed_record = record.clone();
            changed_record[index] ^= 4;
            assert!(decrypt_message(&mut decrypter, &changed_record).is_err(), "index={index}");
            decrypter.key.sequence = sequence;
        }
        assert_eq!(decrypt_message(&mut own_decrypter, &record), Err(Error::DecryptError));
        assert_eq!(decrypt_message(&mut decrypter, &record), Ok(b"message".into()));
        assert_eq!(decrypt_message(&mut decrypter, &record), Err(Error::DecryptError));
    }
}
