"""Operations on whole versions: diff, export and verify."""
