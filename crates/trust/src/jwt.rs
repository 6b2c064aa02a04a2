//! `jsonwebtoken`, with `ring` for its cryptography, since TLS already needs that.
//!
//! There is no HMAC here, so no public key can be made to pass for a shared secret.

use jsonwebtoken::crypto::{CryptoProvider, JwtSigner, JwtVerifier, KeyUtils};
use jsonwebtoken::errors::{ErrorKind, Result};
use jsonwebtoken::signature::{Error, Signer, Verifier};
use jsonwebtoken::{Algorithm, DecodingKey, DecodingKeyKind, EncodingKey, Header, Validation};
use ring::signature::{self, Ed25519KeyPair, RsaPublicKeyComponents, UnparsedPublicKey};
use serde::Serialize;
use serde::de::DeserializeOwned;

static RING: CryptoProvider = CryptoProvider {
    signer_factory: |_, key| match Ed25519KeyPair::from_pkcs8(key.as_bytes()) {
        Ok(pair) => Ok(Box::new(PrivateKey(pair))),
        Err(_) => Err(ErrorKind::InvalidKeyFormat.into()),
    },
    verifier_factory: |algorithm, key| Ok(Box::new(PublicKey(*algorithm, key.clone()))),
    key_utils: KeyUtils::new_unimplemented(),
};

struct PrivateKey(Ed25519KeyPair);
struct PublicKey(Algorithm, DecodingKey);

/// Signs with an Ed25519 key in PKCS #8.
pub fn encode(claims: &impl Serialize, key: &[u8]) -> Result<String> {
    _ = RING.install_default();
    // `crank upgrade` makes tokens for the old program, which takes only a header with `typ` last.
    let mut header = Header { typ: None, ..Header::new(Algorithm::EdDSA) };
    header.extras.insert("typ", "JWT");
    jsonwebtoken::encode(&header, claims, &EncodingKey::from_ed_der(key))
}

/// A token's claims. Its expiry is left to the caller, who must look again at each use.
pub fn decode<T: DeserializeOwned>(
    token: &str,
    key: &DecodingKey,
    mut validation: Validation,
) -> Result<T> {
    _ = RING.install_default();
    validation.validate_exp = false;
    Ok(jsonwebtoken::decode(token, key, &validation)?.claims)
}

/// Whether a key has made a signature, which is still in base64.
pub fn verify(signed: &str, signature: &str, key: &DecodingKey, algorithm: Algorithm) -> bool {
    _ = RING.install_default();
    jsonwebtoken::crypto::verify(signature, signed.as_bytes(), key, algorithm).unwrap_or(false)
}

impl Signer<Vec<u8>> for PrivateKey {
    fn try_sign(&self, message: &[u8]) -> std::result::Result<Vec<u8>, Error> {
        Ok(self.0.sign(message).as_ref().to_vec())
    }
}

impl JwtSigner for PrivateKey {
    fn algorithm(&self) -> Algorithm {
        Algorithm::EdDSA
    }
}

impl Verifier<Vec<u8>> for PublicKey {
    fn verify(&self, message: &[u8], signed: &Vec<u8>) -> std::result::Result<(), Error> {
        let verdict = match self.1.kind() {
            DecodingKeyKind::RsaModulusExponent { n, e } => {
                let scheme = match self.0 {
                    Algorithm::RS256 => &signature::RSA_PKCS1_2048_8192_SHA256,
                    Algorithm::RS384 => &signature::RSA_PKCS1_2048_8192_SHA384,
                    Algorithm::RS512 => &signature::RSA_PKCS1_2048_8192_SHA512,
                    Algorithm::PS256 => &signature::RSA_PSS_2048_8192_SHA256,
                    Algorithm::PS384 => &signature::RSA_PSS_2048_8192_SHA384,
                    Algorithm::PS512 => &signature::RSA_PSS_2048_8192_SHA512,
                    _ => return Err(Error::new()),
                };
                // Some issuers give the modulus a leading zero.
                let n = n.strip_prefix(&[0]).unwrap_or(n);
                RsaPublicKeyComponents { n, e: &e[..] }.verify(scheme, message, signed)
            }
            DecodingKeyKind::SecretOrDer(key) => {
                let scheme: &dyn signature::VerificationAlgorithm = match self.0 {
                    Algorithm::ES256 => &signature::ECDSA_P256_SHA256_FIXED,
                    Algorithm::ES384 => &signature::ECDSA_P384_SHA384_FIXED,
                    Algorithm::EdDSA => &signature::ED25519,
                    _ => return Err(Error::new()),
                };
                UnparsedPublicKey::new(scheme, key).verify(message, signed)
            }
        };
        verdict.map_err(|_| Error::new())
    }
}

impl JwtVerifier for PublicKey {
    fn algorithm(&self) -> Algorithm {
        self.0
    }
}
