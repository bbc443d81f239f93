//! Reads certificates from PEM text.

use rotamax_base::{Error, Result};
use rustls::pki_types::{CertificateDer, pem::PemObject};

pub(crate) fn unusable(error: impl std::fmt::Display) -> Error {
    Error::bad_input(error).at("the credentials are unusable")
}

pub(crate) fn certificates(pem: &str) -> Result<Vec<CertificateDer<'static>>> {
    CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>().map_err(unusable)
}
