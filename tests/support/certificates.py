def write_credentials(credentials, certificate_file, key_file):
    certificate_file.write_text(credentials.certificate_pem)
    key_file.write_text(credentials.key_pem)
